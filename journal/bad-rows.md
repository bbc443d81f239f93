# Bad rows, and the lines that name them

At ef6f374 one bad row in two million stopped a job. `--max-bad-rows N` skips up to N. The model must still be the same on any cluster, so whether a row is
bad may depend on the file's bytes alone. A reader therefore fails in one of two ways: `BadRow`, after which it stands at the next row, and `Fatal`. A line that is
too long is fatal, because the limit depends on a node's memory.

Each piece counts its own bad rows and keeps the first hundred. They travel with the piece's summary, and the total is checked where the summaries have been merged.
A piece that passes the limit alone fails at once, so the default of 0 stops as early as it did.

## A quote that is never closed

This is the commonest fault in a real CSV file, and the hard one, because the record that it starts has no end.

| Option | Why not, or why |
|---|---|
| Keep it fatal | The option would fail on the very files that it is for |
| Skip up to the next quote | Thousands of good rows could go and be counted as one, and where they end would depend on the cuts |
| **Skip its line, and read the next lines again** | No good row is lost. A true record of several lines that has a wrong number of fields counts as several bad rows |

A piece that ends inside quotes cannot see whether they close later. Until now that was always an error, and this error is what makes a wrong guess at a cut safe
([tables.md](tables.md)). But whoever cuts the file has read the 256 KiB after the cut already. If no quote there could close a value properly, the cut is marked as
safe, in one byte before the piece, and the parser may call the quote a mistake. Otherwise it is still an error. For that to agree with reading the file whole, a record of
several lines is limited to 256 KiB while rows may be skipped. Sending those 256 KiB with every piece would have settled every case, but would add up to a quarter to an upload.

A property test cuts files of random quotes and commas at every size. It found that the *reason* for a bad row depended on the cut, so there is now one reason for a stray quote.

## True line numbers

A parser that starts in the middle of a file does not know its line. It used to write `(from byte N):LINE`, and the submitting client rewrote the message by reading the file
again. So `status`, the web page, `--validation` and every warning about a `--shared` file showed the wrong form.

- A client reads each piece anyway to upload it. It now counts the lines, and each piece says how many come before it.
- For files that the nodes read, each piece's number of lines goes into its summary, and bad rows and warnings are located once all are merged. Reading the start of
  the file again for each piece would take time that grows with the square of its size.
- An error stops the job before the other pieces are counted, so that one node still reads the start of a shared file, once.

No message is parsed and rewritten any more.

## Exact rules of release 0.11.0

- A quote that is opened by mistake spoils only its own line. With `--max-bad-rows`, a quote counts as a mistake unless it closes
  a whole row within 256 KiB.
