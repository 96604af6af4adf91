# A lookup missed a wrapper in the spelling of its put

`mongodb6-2`, found by a tester of MongoDB.

**Symptom.** With MongoDB, a lookup of `{"$numberDouble": "19.989999999999998437"}`, or of a `$binary` with a lower-case subtype, found nothing.

**Cause.** Entries come from the text that MongoDB reads back, but `ScanRange` encoded the request's text.

**Fix.** The binder passes `key`, `from` and `to` through the store's `ValueMapping`.

**Tests.** `MongoRestrictionsTest.lookupFindsAWrapperInTheSpellingOfItsPut`.

**Cost.** A lookup is encoded twice, since its fingerprint keeps the given spelling for resends across the upgrade (`ScanBinderTest.lookupKeepsTheFingerprintOfItsGivenSpelling`).
