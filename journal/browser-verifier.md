# Browser verifier

## Problem

A recipient must check a review without installing anything, and the protocol needed an
implementation that does not share the Python verifier's mistakes. The JavaScript was written from
`docs/protocol.md` and `docs/bundle.md`, without reading the Python verifier.

## What the second implementation found

It agreed with all 85 reply vectors and 39 bundle vectors on its first run, and with Python on 618
mutated replies, 232 mutated genesis files and, in a single run, 179 mutated bundles.

- The quorum formula was unsafe as written. With `dishonest_count > roster_size`, `N - D` is
  negative, the rule `C(a, b) = 0 for b > a` makes the sum 0, and every bitmap is a quorum. Python
  already rejected it. The specification now requires `D < N`.
- Unspecified or implicit: `1.0` as an integer, the unused bits of base64, repeated JSON members,
  whether a signature may be at infinity, and which step rejects a bad point or a path of 33 hashes.
- One difference remains. If a JSON member is repeated and its earlier value has the wrong type,
  Python rejects the reply, while `JSON.parse` discards that value. Both verify only the last one.

## Decisions

| Choice | Alternative | Reason |
| --- | --- | --- |
| A box of its own for the genesis file | One drop zone that detects file types | A recipient would drop the sender's whole directory, including a forger's genesis file. |
| Scan the JSON text for fractions | The reviver's source text | Node.js 20 lacks it, so the verdict would depend on the runtime. |
| One worker, with signature checks cached by batch | A pool of workers (not built) | A 288 KB contract takes under 4 s. A pool would need a second copy of the evidence per worker, or asynchronous steps. It is the next step if files of hundreds of batches become common. |

A batch costs 18 Miller loops, 4 final exponentiations, 14 hashes to the curve and 14 signature
decodings. Under Node.js 20 on a loaded machine these took 12, 10, 4.6 and 3.0 ms of CPU each, and
decoding a key took 5.7 ms. Chromium took 0.11 to 0.23 s per batch in total.

## Version 2, and the report's findings

Version 2 was ported from the Python source before its specification existed, so it is less
independent than version 1. It agreed with the 38 new vectors. Of 679 mutated replies, 2 failed at
another step, because the certificate's version was checked after the signature.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Verify again on `cancel` | Only on `change` | Chromium fires `cancel` when the same path is chosen again, which left a green verdict on an edited file. |
| A hidden copy of all rows for print | Render them on `beforeprint` and on the print media query | Tried first: a headless printout lacked rows. |
| Build the page in a wheel hook | Committing it; failing the install without npm | The page bundles fetched libraries. A git install without Node.js took 50 s on a loaded host, with the download from conda-forge. A volunteer who reaches only PyPI must still be able to install. |
| Puppeteer | Playwright | It drives the distribution's Firefox through WebDriver BiDi. |
| The page reads each file for the worker | Reading a `File` in the worker | In WebKitGTK 2.50 that fails with "The I/O read operation failed" when the page is a local file, so no evidence verified. The first run in WebKit found it. |
| Another file in the document box is amber, and keeps the findings | Red | The bundle is intact, and the usual cause is a slip. Red read as a forgery. |
