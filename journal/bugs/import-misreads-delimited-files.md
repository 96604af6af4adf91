# An import misread escaped bytes and a second byte order mark

`reports-8` and `user-4`, found by a tester of earlier reports and a tester of first use.

**Symptom.** `COPY` under `bytea_output = escape` wrote `test`, which was imported as the bytes b5 eb 2d. Two concatenated spreadsheet files gave a header as a row, or a key that starts with U+FEFF.

**Cause.** Any field that was not hexadecimal counted as evidence of base64, although `COPY` never writes that. Only the first mark of a file was recognized.

**Fix.** In `postgres-text`, a bytes field without `\x` needs `--bytes`. Both delimited formats refuse a record that starts with a mark.

**Test.** `ImportCommandTest.copyFieldThatMayBeInEscapeFormatNeedsAnExplicitEncoding` and `byteOrderMarkOfAConcatenatedFileIsRefused`.

**Cost.** A tab-separated file with base64 needs `--bytes base64`.
