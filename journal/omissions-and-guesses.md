# Omitted text and guessed readings

## Problem

The layout rules of `review/extraction` decide what is a header, a page number, a strike or a table.
Each fix of one exposed another case: at 718f967 the tests held 52 expected failures, and in many
of them a contract changed without a trace in the report. More rules would not end that.

## Options

| Option | Result |
| --- | --- |
| Each rule reports what it drops | Rejected without building it. A rule that forgets to report is the same bug again |
| Diff the clauses against the raw text | Rejected without building it. It cannot tell which of 95 equal footers stayed, nor the reason |
| **Keep each piece's identity, and list what reaches no clause** | Chosen. No layout rule changed |

A line is a `str` subclass, so the rules treat it as text, and `provenance.py` sees afterwards which
lines are left. PDF glyphs have their character index, and Word text its XML element. A piece that an
unknown rule drops gets the reason `other`. Offsets count only the characters that splitting cannot
change, which maps a position to its clause; an assertion compares the two totals for every file.

The clauses of all 510 contracts of CUAD (The Atticus Project, CC BY 4.0) are those of 718f967, so its
bundles still match their files and are not submitted again. In each, the letters and digits of the file are
exactly those of its clauses and omissions. Three of them were also saved as Word files, and as PDFs from
Chromium, with equal clauses too. CPU seconds to read one, in three alternating runs on a heavily shared Ice Lake:

| File | Clauses | Omissions | Guesses | Images | 718f967 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 292 KB, text | 1,173 | 95 | 1 | | 0.18 to 0.20 | 0.20 to 0.33 |
| 292 KB, Word | 1,174 | 95 | 1 | | 0.16 to 0.31 | 0.31 to 0.41 |
| 292 KB, PDF | 1,164 | 270 | 139 | 95, 696 kB | 17.1 to 19.9 | 16.0 to 21.8 |
| 11 KB with strikes and a table, PDF | 44 | 15 | 13 | 6, 37 kB | 0.57 to 0.66 | 0.56 to 0.79 |

In a profile of a PDF, the new accounting takes 6% of the time and the images under 5%. Whole reviews, in
seconds of wall time on 2 cores, three alternating runs each:

| File | 718f967 | Now |
| --- | --- | --- |
| 11 KB, text, redacted | 3.7, 4.3, 3.0 | 3.4, 4.2, 3.0 |
| 11 KB, PDF, redacted | 5.5, 4.7, 4.1 | 3.7, 4.9, 3.8 |
| 292 KB, text, not redacted | 3.8, 4.5, 3.4 | 3.3, 4.8, 3.1 |
| 292 KB, PDF, not redacted | 15.4, 16.9, 21.6 | 24.9, 15.5, 27.7 |

The last row is slower in two of three pairs, by more than the profile explains. The machine's load varied
between runs, so the cost for a large PDF is not settled.

## What a shared review may disclose

The first plan quoted every omission. That would have put a tracked deletion, a comment or a name
under a black box into a file that is made to be sent to the other side. So only displayed text is
quoted. A word count for the rest was dropped too, because the length of a blacked-out name narrows it down.

Three further leaks were found by asking what is both struck and not displayed: white struck text, struck
text in a hidden text box, and struck text under a picture, whose position the layout estimate does not have.

A viewer draws faint text, and text under a redaction mark that was never applied, so an image masks
both. One box per glyph would show the word lengths under a black bar; each run gets one box. Images
stay out of the bundle: the browser verifier could not check them against the file.

## Wrong guesses about marks

| First rule | Effect | Change |
| --- | --- | --- |
| A text line with two wide gaps is a table | 32 of 41 clauses marked in a contract whose wrapped lines had been joined with their indentation | The gaps must enclose at most 31 characters |
| A PDF row with a gap of 0.7 em is a table | Justified lines: 8 marks in 226 clauses | 1.5 em, unless a header gives the columns |
| "§ 3 (guess)" in the summary | Read as a guessed section number | "§ 3 (check wording)" |

Most remaining marks of the large PDF are footers of an earlier layout that stand in the body. Removing
such a line is a guess, so they stay. Of CUAD's 117,788 clauses, 6% are marked, nearly all as tables. Of 20 such lines, model-labelled,
about half are prose or addresses whose conversion left wide gaps.

## Section numbers

`Ltd. 2. Liability` hid a label from the splitter, and section 2 was cited as section 1. A splitter
rule would have changed the clauses, and with them every stored review. `citations.py` checks the
sequence instead: a number needs a neighbor that confirms it, and a skipped successor inside a clause
ends the citation. That also closed four of the five expected failures about citations, and changed none of
the citations of the three sample contracts, which suggested that the bug was rare. On all of CUAD it withdrew 8,668 of
109,366. A third of those named section 3 after a missed 3.1, which is still right, so they are kept, and 5,872 are
withdrawn. In a model-labelled sample of 20 such places, most follow a page number or a footer that hides the
next label, as in `21 14.2 Orders of Precedence.`, and had been cited as the previous section.

## Version 2 bundles with struck text

Release 0.2.0 read struck text. Accepting any bundle whose extra words occur among the omissions would
let "not" move to another clause, so the text must stand at its exact offset, and only certificates of
that release's rules qualify.
