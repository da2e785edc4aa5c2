# Redaction

## Problem

Every checker read the parties' names. The target was to remove 95% of their occurrences for at most
one point of recall, inside a client install of 80 MB, and to prove to a recipient that redaction did
not change a clause's meaning.

## Finding names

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

## Proving the derivation

| Option | Result |
| --- | --- |
| The verifier redacts again and compares | Freezes the heuristics, and needs them and the vocabulary in JavaScript |
| The bundle lists arbitrary substitutions | "shall not" can become "shall [NAME]", and only a careful reader notices |
| **Offsets, fixed placeholders, and a small rule for what each kind may remove** | Detection can change freely. No word can be inserted, and no negation or lowercase verb removed |

A capitalized term can still be passed off as a name, so the browser verifier lists every distinct
replaced text: about 190 for a contract of 1,162 clauses. Numbered placeholders were rejected because
they would let volunteers follow one party through the shuffled clauses.
