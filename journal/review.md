# Contract review

Data: CUAD (The Atticus Project, CC BY 4.0): its labeled clauses, and three whole contracts of 11,
37 and 292 KB.

## When to say "no category"

The model has no class for other text, which is about 89% of a contract. Without a rule, 9 of 10
labels in a report are wrong.

`experiments/review_no_category.py` takes the validation clauses as positives, and the contracts'
clauses that overlap no training clause as negatives. Three caveats: the labeled data omits clauses
with several labels, so some negatives do belong to a category; the three contracts' labeled clauses
are in the training set; and one contract supplies most negatives. Two small models stand for a
user's own: 500 examples of 5 labels, and 200 examples of 2. The shipped model is that of `60a19f1`.

| Score (AUROC) | First model (87.6%) | Shipped (90.4%) | 5 labels | 2 labels |
| --- | --- | --- | --- | --- |
| **Softmax probability** | 0.867 | 0.906 | 0.916 | 0.941 |
| Margin of the two largest logits | 0.839 | 0.882 | 0.901 | 0.941 |
| Largest logit | 0.882 | 0.902 | 0.932 | 0.950 |
| Energy (log-sum-exp) | 0.881 | 0.892 | 0.935 | 0.948 |
| Standard score of the largest logit | 0.861 | 0.881 | 0.868 | 0.305 |

The margin was the first idea, and loses to the probability, which is the margin against all other
labels together. The standard score needs no logit scale, but is constant with two labels. The
largest logit is up to 0.016 better on three models, but cross-entropy does not constrain the logits'
offset, so nothing makes one threshold valid for every model.

| Threshold | Shipped: recall / negatives labeled / F1 | 5 labels | 2 labels |
| --- | --- | --- | --- |
| 0.5 | 88% / 39% / 0.34 | 91% / 67% / 0.25 | 99% / 100% / 0.20 |
| 0.9 | 77% / 14% / 0.53 | 82% / 11% / 0.61 | 91% / 24% / 0.47 |
| 0.95 | 73% / 9.3% / 0.59 | 77% / 5.4% / 0.70 | 87% / 13% / 0.61 |
| 0.98 | 68% / 6.1% / 0.62 | 70% / 3.2% / 0.72 | 84% / 5.0% / 0.75 |
| **0.99** | 63% / 5.1% / 0.61 | 67% / 1.7% / 0.74 | 78% / 2.2% / 0.80 |
| 0.999 | 48% / 3.1% / 0.56 | 49% / 0.4% / 0.65 | 57% / 0.2% / 0.72 |

F1 assumes 8 negatives per positive. The initial guess of 0.9 leaves most labels in a report wrong.
0.99 is within 0.01 of the best F1 for all three models. Precision with the shipped model is still
only 60%, so the HTML report no longer prints ">99% confidence" beside a clause. Training on other
text as its own class is the likely fix; it was not tried, because three contracts cannot supply
both its training and its test data.

## Raising the precision

CUAD's own release has all 510 contracts with span offsets. `training/prepare_cuad.py` divides them
by filer: 340 to train, 95 to tune and 75 to evaluate. The three contracts above moved from training
to evaluation.

The estimate of 60% was right: 62% at a recall of 62% on the tuning contracts. Of 40 sampled errors,
23 were plainly wrong, such as an indemnity as a cap on liability or a survival clause as
post-termination services. The other 17 were on the category's subject, but not annotated. These
judgments are model-labeled.

| Precision on the tuning contracts at a recall of | 30% | 40% | 50% | 60% | 70% |
| --- | --- | --- | --- | --- | --- |
| Previous weights, softmax | 87 | 82 | 76 | 66 | 51 |
| largest logit | 85 | 82 | 73 | 64 | 50 |
| margin | 87 | 82 | 75 | 64 | 48 |
| largest logit plus margin | 86 | 82 | 75 | 65 | 50 |
| First weights [trained on other text](model.md#text-in-no-category), largest logit | 93 | 92 | 87 | 77 | 60 |
| softmax | 93 | 91 | 86 | 75 | 57 |
| minus half of the second logit | 93 | 92 | 88 | 77 | 60 |
| a threshold per label, fitted on the other half of the contracts | 93 | 91 | 87 | 77 | 60 |
| plus 0.15 of the adjacent clauses' logits | 93 | 92 | 89 | 78 | 63 |
| **Shipped weights, largest logit** | 93 | 93 | 88 | 81 | 65 |

No rule helps the old weights, and none gains more than about 2 points with the new ones. The hinge
loss fixes the logits' offset, which removes the earlier objection to the largest logit. The
threshold 0.8 gave 88% at a recall of 49% when tuning.

| Evaluation at the default threshold | Reported | Wrong | Precision | Recall | Categories located, of 618 |
| --- | --- | --- | --- | --- | --- |
| Previous weights | 1,318 | 484 | 63% | 61% | 459 |
| Shipped weights | 780 | 117 | 85% | 49% | 409, or 491 with the uncertain links |

Of the 22 points, 9 to 12 come from the weights (84% against 75% at a recall of 50%; 77% against 65%
at 60%) and the rest from the stricter threshold. The three sample contracts score 77% at a recall of
32%, on 39 clauses. The previous weights, which were trained on them, scored 68% at 87%.

Of 40 sampled errors that remain, 9 are plainly wrong and 31 are on the category's subject
(model-labeled), so the annotations now limit the measured precision. The cost is that the
hardest categories nearly vanish: exclusivity is found in 3 of 28 contracts. The summary therefore
links each missing category to its best candidate, without giving that clause a category.

## Binding a bundle to its document

| Option | Result |
| --- | --- |
| A hash of the clauses, stored in the bundle | An editor recomputes it |
| The reviewer signs the bundle | A second trust anchor, and no protection against the reviewer |
| One extra request whose text is a manifest | Sound, but needs a special reply with a meaningless label |
| **The hash of file and clauses in every request ID** | No extra request or key. Any edit invalidates every certificate |

The cost is that an edited document shares no answers with its earlier version. No option stops a
tenant from certifying a shortened clause list under the true file hash, because the network never
sees the file. `--document` therefore compares the clauses as well as the hash.

The hash includes a nonce, or anyone who knows the tenant ID could confirm a guessed document in the
public log. A nonce derived from the API key would need no local state, but key rotation would lose
the progress, and a document could never be reviewed again after pruning or a model change. A random
nonce in a checkpoint file has neither problem. A review of 11,720 clauses, killed with SIGKILL at
4,007 and resumed, raised the gateways' count of batched requests by exactly 11,720.

## Splitting

The training clauses have a median of 267 bytes, about one sentence, and a sentence's end survives
any layout. Clauses are therefore sentences, and paragraph ends matter only for unpunctuated text.

The first version classified whole paragraphs as headings. It lost a heading whenever the line
before it was full, which hides a paragraph end in a PDF or at a page break. The second classifies
the words since the last boundary, and recognizes a subsection number after punctuation anywhere.

| Clauses that differ from the original text file's, of about 1,440 | First | Second |
| --- | --- | --- |
| BOM and CRLF; paragraphs wrapped at 60 or 80; no blank lines; `.docx` | 0 | 0 |
| Raw lines wrapped at 72, with their page furniture | 15 | 4 |
| 54-line pages, with running lines or bare numbers | 4 | 2 |
| PDF written by LibreOffice | 169 | 40 |

Removing every line that most pages repeat deleted a provision that ended both of two schedules. A
line that ends with a full stop now needs five pages.

docx2python was rejected after reading its source: it ignores label templates (2.1 becomes `1)`) and
numbering inherited from styles. python-docx renders no numbers, so `extraction/numbering.py` does.
It matched LibreOffice on 200 of 200 randomly nested paragraphs. Legal numbering (`w:isLgl`) was
excluded from that comparison, because that LibreOffice version did not apply it.

## Files saved by Word

The first tests used only files that we generated. The corpus for a second pass was the 364 Word
fixtures of pandoc, mammoth, python-docx and Apache POI, of which 215 name a Microsoft application
as their writer. Every text element of a package was looked up in the extracted clauses. For the
174 fixtures of the first three projects, so was every word that `pdftotext` finds in LibreOffice's
PDF export.

| Found | Change |
| --- | --- |
| Headers and footers were dropped, though one named the exhibit and one the revision date | Read once each, after the body |
| A body line that ended most pages of a short PDF was deleted as a footer | The same, so a false positive only moves the line |
| Equations, SmartArt, charts, embedded objects and images vanished without a trace | A notice clause, and a warning |
| The base text of ruby annotations and the state of legacy check boxes were lost | Read, with legacy drop-down lists |
| Strict Open XML was reported as damaged | Its URIs are mapped to the transitional ones |
| An encrypted file was reported as "not a zip file"; a `.doc` in a directory left the exit status 0 | Specific errors |

What still differs is deleted, hidden or moved text, page and note numbers, pronunciation guides,
symbol font characters, an unreferenced footer and the content behind a notice. All 400 automatic
numbers in 25 fixtures equal LibreOffice's. Seven PDFs with text that Word exported (fixtures of
pdfplumber and pypdf) lose none of their 17,894 words. Three more PDF gaps were found by reading the
code: typed annotations in a file without a form, attached files, and a scan under a heading.

## Malformed and expanding files

Of 38 files written to probe the extractors, 9 gave no result within 10 s and 4 GiB, and 15 lost text
without a notice.

| Found | Change |
| --- | --- |
| Nested PDF forms that draw 10^12 times, a 900 MiB stream, 20 million empty Word paragraphs | A child process with memory and CPU limits |
| A list that starts at a number of 4,000 digits, 20,000 base styles, 400,000 combining marks, millions of pages | A bound on each. All end within 1 s |
| A truncated or missing PDF stream, outlined text, an unmapped font, a scan in strips, an annotation without appearance, an XFA form | A notice, or an error for XFA |
| Word text after an XML comment or entity ("shall not pay" became "shall"), outside a paragraph, or in an emoji's fallback | Read |
| The same amount at the end of two pages, and "Prices for 2026" a page after "Prices for 2025", were taken for page numbers | Kept |
| A PDF whose page tree understates its page count | None: PDFium does not expose the other pages |

No check of the input bounds PDFium, so the limits are the kernel's. A fork or a persistent worker
would avoid the new process's 0.1 to 0.2 s per file; neither was built. A fork is unsafe in a caller
with threads, and a worker carries one file's heap corruption into the next.

PDFium reports no stream errors. Its saved copy of a file is decrypted and uniform, so zlib can check
each stream there without a second PDF library. On pdfplumber's 84 fixtures the first version gave
one false notice, for an encrypted file's cross-reference stream. Five of them gain a notice for
a page without text or for several images, and none loses a word. The clauses of 62 Word fixtures
(mammoth, python-docx) and of the three contracts in each format are unchanged.

The seeded fuzzer then found two more silent losses: footnotes whose relationship is missing, and a
stream truncated to nothing. 30,000 seeds of each format now pass. It cannot judge lost text where a
mutation gives a valid file with other text, and there checks only for crashes.

A contract of 7.7 million characters takes 1.7 s as text, 5.8 s and 374 MiB as `.docx`, and 12.5 s as
PDF. The slowest probe, 2.6 million isolated numbers, is rejected after 20 s.

## Hidden text and earlier layouts

Only direct `w:vanish` formatting was honored, so a "not" in a hidden character style reversed a
sentence. Hiding is now resolved through character, paragraph and table styles and the document's
defaults, before anything is read, which also covers text boxes and notes in hidden runs.

PDFium's text layer ignores optional content, and its API has no access to the catalog. Rendering
each text object would detect a hidden layer too, at the cost of a bitmap per object; it was not
built. pypdf reads the default view instead, only in files that have layers, and tags the hidden ones.

The three contracts were converted by LibreOffice 7.4. The largest has a "Source:" footer on each of
its 96 original pages, which no longer end where the new pages do.

| Largest contract, against its text file | PDF: places where clauses differ | PDF: equal clauses in another section | `.docx`: places |
| --- | --- | --- | --- |
| Before | 103 | 34 | 95 |
| Footers and page numbers found inside the text | 13 | 2 | 0 |
| And paragraph ends from the line spacing | 8 | 0 | 0 |

Removing every line that repeats would delete the subheadings of repeated schedules, so a footer must
also interrupt two different sentences. The rule changes 15 of CUAD's 510 text files, whose footers
had been missed.

## Four-digit section numbers

The three contracts have none, so their 617 headings were renumbered from 301 and from 1301.

| Heading | Clauses that differ between the two, before | After | Sections recognized, before | After |
| --- | --- | --- | --- | --- |
| `Section 1301.` | 1,221 | 0 | 0 | 617 |
| `1301.` | 1,221 | 8 | 0 | 613 |

The enumerator pattern keeps three digits, because a fourth would join "Year: 1999." to the next
sentence.

## Time

With 40 local nodes, a contract of 41 clauses took 0.87 s and three with 1,438 clauses 1.75 to
1.93 s. Imports take 0.42 s and the network 0.16 and 0.87 s. Reading took 0.19 s before the first
request, because it tested for a boundary after every word. Testing only after punctuation cut the
splitting of CUAD's 27 MB from 10.7 to 5.0 CPU seconds, with identical clauses.
