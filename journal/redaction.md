# Redaction

## Problem

Every checker read the parties' names. The target was to remove 95% of their occurrences for at most
one point of recall, inside a client install of 80 MB, and to prove to a recipient that redaction did
not change a clause's meaning.

## Finding names with a word list (0.2.0)

A statistical recognizer (Presidio with spaCy, or a BERT tagger) was not tried: NumPy alone would take
the client over its size limit. `phonenumbers` was used at first for international numbers, and took the
client to 79 MB on disk. One pattern finds all 78 of its matches in CUAD, so it was removed.

The rules instead treat each capitalized word as a name unless 7,700 ordinary words list it, so an
error removes too much. Names made of ordinary words are learned from one identifying place.

| Rules, on the 95 tuning contracts | Occurrences removed | Contracts with none left | Recall (49.43% unredacted) |
| --- | --- | --- | --- |
| Unknown words, legal forms, titles, short names that abbreviate the name | 92.4% | 61 | 49.27% |
| Plus initialisms such as "AT&T" (726 of the 940 misses), "Bank of X", "and" inside names | 98.5% | 67 | 49.19% |
| Plus the first term defined after a name, unless it is a role | 99.0% | 68 | 49.11% |

The evaluation contracts were first scored after that: 98.7%, and 2 of 663 correct clauses lost.
Later rules, for forms such as "JOHN Q. PUBLIC" in invented samples, removed 2 more occurrences.
The rate is dominated by a few short names with hundreds of occurrences, so the count of contracts
without any leak is reported too. About 5% of all characters are replaced, many of them acronyms and
products. The first placeholders tried cost so little recall that no others were.

## Replacing the word list with a recognizer

The list removed FORBIDDEN, GDPR and UNEARNED, and kept General Electric and Grant Page. Its rule for
defined terms was worse than that: over CUAD's 510 contracts it replaced "the" 1,457 times and "we" 1,119
times, which the party-name score cannot show.

Each recognizer read every clause of the 95 tuning contracts, and what it found was replaced throughout
the contract. Names of only ordinary words stand in for wrong replacements. A tidied form of the script is
`experiments/redaction_recognizers.py`, for commit a8e918f. CPU times are from a loaded machine.

| Recognizer | Removed alone | With the old rules | Names replaced, alone | Of only ordinary words | CPU time |
| --- | --- | --- | --- | --- | --- |
| None: the rules | | 97.6% | 15,370 | 2,334 | |
| None: the rules and the word list | | 98.6% | 22,477 | 2,327 | |
| spaCy `en_core_web_sm` | 95.4% | 99.2% | 42,538 | 23,074 | 100 s |
| spaCy `en_core_web_md` | 97.9% | 99.2% | 42,858 | 22,411 | 105 s |
| `dslim/distilbert-NER` | 98.3% | 99.2% | 47,601 | 27,764 | 1,061 s |
| `dslim/bert-base-NER` | 98.6% | 99.2% | 47,900 | 25,407 | 2,051 s |
| **`dslim/bert-base-NER-uncased`** | 98.8% | 99.3% | 25,690 | 5,921 | 1,961 s |

The cased models take defined terms ("Effective Date", "Confidential Information") for names. The guess
that case helps was wrong: in a contract, it misleads. The uncased model also reads capitals and `adidas`.

- **Public terms.** Its remaining errors were laws, authorities and jurisdictions, which a short list keeps.
  The first list also kept "Bank of America", word by word, and gave 93.4%. Corrected, it gives 98.8%.
- **A neutral sentence.** It misses "Grant Page shall be paid", and finds "We spoke to Grant Page
  yesterday". Of 28 trial phrases that frame found all 10 names, and took 3 other words for names.
- **Time.** It reads six words around each phrase's first occurrence, not every clause: 15,000 tokens of
  the 292 KB sample. Redacting that file takes 54 s of CPU time, where the word list took 1 s.
- **Size.** PyTorch would add gigabytes, and this model has no ONNX export at hand, so NumPy runs it. It
  agrees with `transformers` on 7,036 of 7,037 tokens. `.[review]` grew from 75 to 172 MB, plus the
  440 MB model. The client install is unchanged, and can no longer redact.
- **Determinism.** A batch runs on one BLAS thread. The large sample gave the same texts with the AVX2 and
  the AVX-512 kernels.
- **Other scripts.** The model missed Cyrillic and Chinese names, so such words are always replaced.

On the evaluation contracts, removal rose from 98.7% to 99.3%. Wrong names fell from 10 to 3 of 40
model-labelled samples. The word list left no rare capitalized word; the recognizer leaves 1,530, of
which about 115 identify something. Two changes followed that labelling: a year before "$175,000" is no
longer an amount, and long runs in capitals count as sentences. The party-name and recall scores did not move.

### An independent retry

Invented sentences and the tuning contracts showed that any code with a letter was sent unless a label
preceded it, such as a drug's `XmAb7195`. One pattern, four digits in a row that are no year, reduced the
possible misses of accounts from 307 to 103 on the tuning contracts (without the recognizer), nearly all of
them citations. On the evaluation contracts they fell from 301 to 216, and the real ones in the model-labelled
sample from 12 to 0 of 40. That sample showed numbers that took the day of an adjacent date, which was then fixed,
so it is no longer untouched. Party names and recall did not move.

- "1,095 days" became "[AMOUNT],095 days", because the rules protect only a period's last word.
- "Rs. 500" passed the tests of `redact_texts`, but the splitter ended the clause at "Rs.", and 500 was sent.
- A quarter of the amounts are still patent or item numbers. They were left: the placeholder is wrong, but
  no term is lost, and a narrower pattern would send prices that have no currency.

### The recognizer's time

87% of it is in matrix products: the large sample's 14,822 tokens need 2.5 TFLOP, and OpenBLAS reached 50 to
110 GFLOP/s per core of the loaded machine. Only fewer tokens or integer weights would save much, and both
change results. Each option below gave the same labels.

| Option | CPU time with AVX-512 | With AVX2 |
| --- | --- | --- |
| Weights as the first operand, alone (6,618 tokens, one thread, one run) | 14.4 to 14.7 s | 20.8 to 22.6 s |
| Batches of 1,024 tokens instead of 256, alone | 14.4 to 14.3 s | 20.8 to 21.9 s |
| Both | 14.4 to 12.5 s | 20.8 to 21.1 s |
| **Both, with batches that grow with the document** (all tokens, eight threads, alternated) | 39.5, 40.7, 43.2 to 34.5, 38.0, 38.5 s, for 240 MB more | |
| The same, and GELU in parts that fit the cache | 41.7, 42.7, 41.8 to 40.3, 35.2, 37.4 s | 58.0 to 57.6 s |

## Proving the derivation

| Option | Result |
| --- | --- |
| The verifier redacts again and compares | Freezes the heuristics, and needs them and the vocabulary in JavaScript |
| The bundle lists arbitrary substitutions | "shall not" can become "shall [NAME]", and only a careful reader notices |
| **Offsets, fixed placeholders, and a small rule for what each kind may remove** | Detection can change freely. No word can be inserted, and no negation or lowercase verb removed |

A capitalized term can still be passed off as a name, so the browser verifier lists every distinct
replaced text: about 190 for a contract of 1,162 clauses. Numbered placeholders were rejected because
they would let volunteers follow one party through the shuffled clauses.

### Version 3

Version 2 took any capital for the mark of a name, so a submitter could blank a sentence in capitals. The
verifiers now share a vocabulary, and such a sentence's ordinary words can go only if the bundle also
replaces them where case does mark names. The same vocabulary lets a lowercase brand go.

That rule left "GENERAL ELECTRIC" in the text if it occurred only in such a sentence. Allowing short runs of
ordinary words would let a submitter remove "MAINTAIN INSURANCE", and on the tuning contracts the default
redaction would have removed "DISCLAIMER" and "WAIVERS". The review of such a file fails instead, as none of
the 170 tuning and evaluation contracts does.

Stored bundles could not simply get the new rules: 225 of the 510 that 0.2.0 would write for CUAD break
them, in 1.8% of all clauses, and some of those remove "BE LIMITED" exactly as a forger would. They verify
with a warning that lists the clauses. A forger cannot choose version 2 for a new review, because the
old rules apply only to certificates of rules versions that 0.2.0 could read.
