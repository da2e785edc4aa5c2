# Pairs, windows and spans

## Problem

Contract analysis asks a question about a long text and expects a passage. A request was one text of
at most 512 tokens, and an output had a fixed size. Anything new in a manifest changes the signed
policy, which replicas of 0.4.0 cannot decode, so all of it had to be fixed at once.
[The protocol](../docs/protocol.md#inputs) has the result. Unless a figure is given, an option was
rejected by reasoning and not built.

## A query and options in the one request text

| Option | Verdict |
| --- | --- |
| A separator such as `[SEP]`, or a prefix of noncharacters | A text can contain it. Every client would have to escape, and a raw `POST` that forgot would let a contract's author choose the question |
| A second commitment in the ledger | It changes `Accept`, root 0 and erasure, for no gain |
| **The byte 0xFF, flags, the query's size, the query and the text** | No UTF-8 text has that byte. A plain text keeps its bytes, so no stored commitment changes, and `reply.text` stays the user's text, into which spans point |

The archive's check that a stored text is UTF-8 then rejected every such request with 503. Only the test
on a running cluster found that. The check is now that the input decodes and encodes to the same bytes.

## Long texts

A text of 64 KiB can have 65,536 tokens. With all its windows in one activation, that is 67 MB for
BERT-base and 34 MB for MiniLM (computed), against 16 MiB for a task.

| Option | Verdict |
| --- | --- |
| All windows in each activation, up to a budget | Texts within the API's limit would fail, and prose would cost 14 MB per node and boundary |
| The client splits the text | The answer over all windows would not be certified |
| Each segment runs whole windows | Two windows cannot be shared evenly among six segments |
| **The 6 n stages of n windows in a row, and n of them per segment** | Segments have equal costs for every n. An activation holds the input, one window's state and a running result. With n = 1 it is the earlier division by layers |

The cost is that a segment of a long text needs all weights in turn, one sixth at a time, and that the
first and the last segment both tokenize.

Carrying the input opened an attack that fixed sizes had excluded. A lying worker could put a far longer
text into an activation of a valid size. Every honest worker after it would then time out or return an
invalid size, and the liar would never be contradicted. So an activation starts with the input's size,
which the gateway checks, and the rest is cut or padded to what that size allows.

The first layout made an activation of zeros mean "an empty text". A node calibrates its speed on such an
activation, so it would have run 2 tokens and counted 60. The flag is now inverted.

| Kind | Combination of windows |
| --- | --- |
| Embedding, single-label classifier | The mean, weighted by tokens |
| Ranking, multi-label classifier | The maximum, because one relevant passage suffices |
| Answer | The largest sum of a start logit and an end logit. No answer if the start token's sum is larger in every window. There is no limit on the length, because CUAD's answers are whole clauses |
| Entities | Each token is labelled by the window in which it is most central, and each word by its first token |

## The cost of an input

Gateways and nodes counted a token per 5 bytes. So 64 KiB of punctuation took five times its estimate, and honest nodes looked slow. A truncated text took
2% of it, which made a node believe in a speed that it then promised. And every request had 10 s, although 64 KiB of prose take RoBERTa-base 12 s, twice in a row.

Exact counts would put a tokenizer in each gateway's loop, at up to 1.2 s per text. Instead `estimate_token_count` counts ten patterns of byte classes, in 4 µs for a short clause.
The gateway sends its estimate with the task, because the node's copy of the texts is still compressed when it makes its promise. The default deadline follows the same estimate.

| Tokens over the estimate, for 8,000 bytes and four tokenizers | By size | By patterns |
| --- | --- | --- |
| Contracts | 1.0 to 1.2 | 1.0 to 1.1 |
| The same in capitals | 1.0 to 2.5 | The same |
| Random punctuation | 4.1 to 5.0 | 0.8 to 1.0 |
| Tables of amounts; random digits | 2.0 to 3.1 | 0.7 to 1.1 |
| Random letters; Base64 | 2.8 to 4.3 | 1.3 to 1.7 |
| Chinese, Korean, Russian | 0.6 to 4.3 | 0.2 to 1.7 |
| One repeated full stop | 0.1 to 5.0 | 0.02 to 1.0 |
| Only line feeds | 0 to 5.0 | The same |

The manifest does not say which tokenizer a model has, so runs that only BPE joins or only WordPiece drops stay wrong. No estimate helps where a committee
needs more than the 30 s for settling, as a base-sized model does for 64 KiB of punctuation. That needs windows spread over committees.

## Outputs

Returning every token's logits would let a verifier repeat the selection, but it would need the
tokenizer, and 2.4 MB for the longest text. So the last segment selects, and returns 11 bytes per span.
Entities cannot overlap, which bounds an output by 11 times the text. The batcher keeps the sum of those
bounds within one log record. A fixed number of entities was rejected, because it would drop some silently.

A score is the logit and not its sigmoid: this ranker gives irrelevant texts about -11, and at four
decimals they would all tie.

## Rules version 4

The profile gains one field, `input_format`, and three output kinds that require it. Under versions 1 to 3
a record must get the verdict and the log hash that 0.4.0 gives it, or one gateway could split old and new
signers. Gating on the decoded policy is not enough:

| Record | 0.4.0 | Handling |
| --- | --- | --- |
| The new field | Malformed, with the record's hash | It decodes only in its canonical encoding, so the entry determines that hash |
| The field at its default | Malformed | The default has no encoding |
| A new kind, overridden by a repeated key | Malformed | A record that is not canonical must also pass a decoder with the schema of version 3 |

For 30,000 records with such members, repeated keys and changed bytes, this code and 0.4.0 gave the same
log hash under each of the three versions. 4,149 of the 90,000 verdicts were a policy, and the rest `Malformed`.

Version 4 is opt-in until the ledger's changes have joined it and it has been checked independently.
For the same reason, a classifier or an embedding gets windows only with `import --windows`. That should
become the default together with version 4.

## The default span

An imported model now gets span 6. The printed cost is 34 nodes times the text and the activations at
the boundaries. For MiniLM at span 1 it is 4.8 MB, against 5.3 MB measured.
