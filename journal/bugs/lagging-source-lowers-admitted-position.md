# A lagging source lowered the admitted position

A request records the log position that its gateway had applied when it was admitted, and a void erases the requests that were admitted before it. That position falls when a light gateway
switches to a source that is behind. The lease then ends, but the frontends learn that up to 50 ms later. A submission in that interval could be erased by a `DELETE` that had already returned.

The [independent check](../independent-check.md) suspected this from the code, and no recorded history showed it. A simulator test that lowers the position by hand reproduces it.
Admission now uses the highest position that the gateway has verified, which is never beyond the log's end.
