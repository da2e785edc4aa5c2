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
