# Questions about whole contracts

## Problem

CUAD's task is to extract passages, and the network could answer one question about one text. A review
needed every question about every part of a contract, with evidence that no passage was left out.
[The bundle](../docs/bundle.md#questions) has the result.

## Design

Options without a figure were rejected by reasoning and not built.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The review ID covers the questions | Answers with an ID of their own, added to a finished bundle | A sender could strip them and keep a valid bundle with the same ID. The cost is that other questions submit the clauses again, which costs the nodes under 1% of one question with RoBERTa-base |
| The bundle states where each excerpt starts | Verifiers repeat the division | The size can change without a new version, and a verifier only checks that the excerpts cover all clauses |
| Excerpts are the redacted clauses | The original text | It would disclose every name. The verifiers map a span back through the replacements, so the report shows the original words |
| A question that is too long fails the review | A bundle with unread answers | Every reader of a bundle would need a third state |

## The size of an excerpt

`experiments/question_excerpts.py` asked `deepset/roberta-base-squad2` six questions about the first 16 of CUAD's test
contracts below 60,000 characters, redacted, with the engine and no network. 58 of the 96 pairs of a contract and a question have an annotation.

| Excerpt, bytes | Pairs with a right passage | With a right first passage | Passages; right ones | CPU s |
| --- | --- | --- | --- | --- |
| **1,800: one window** | 41 | 33 | 96; 42 | 309 |
| 8,192 | 37 | 34 | 87; 37 | 418 |

The first guess was 8,192, for fewer requests and a smaller bundle. But its windows overlap, which costs a third more, and only the best
of them counts. The difference in recall is within the noise of so few pairs. Smaller excerpts also show a volunteer less of the order, and give tasks of
a quarter second. They take 4.5 times as many requests. A whole contract per request was not run: it gives one passage, and takes a node 12 s per 64 KiB.

| Category, at 1,800 bytes | Annotated | Found | First |
| --- | --- | --- | --- |
| Governing law | 14 | 14 | 13 |
| Agreement date | 14 | 13 | 8 |
| Initial term | 12 | 10 | 9 |
| Renewal term | 3 | 2 | 2 |
| Assignment | 10 | 2 | 1 |
| Insurance | 5 | 0 | 0 |

This model answers with a few words, so it finds facts and misses provisions. Two RoBERTa checkpoints that were
trained on CUAD could not be downloaded.
