# Lines through subscripts are misread

**Found by** an independent tester, a model, with `pdf_underlined_subscript_is_omitted`.

**Symptom.** In Chromium's PDF, an underlined "PM2.5" with a subscript loses "2.5", with a notice of struck text. A struck subscript, or a struck "²", can stay.

**Cause.** A subscript's strike and its part of an underline lie at the same height. The sizes of the crossed and the underlined characters decide between them.
A strike of normal text passes below the glyph "²".

**Open.** No fix was attempted: another weighting would exchange one of the subscript errors for the other.

**Tests.** `test_underlined_subscript_stays`, `test_struck_subscript_is_omitted` and `test_struck_superscript_glyph_is_omitted` in `tests/review/test_pdf_redlines.py` are expected to fail.
