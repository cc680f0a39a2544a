# TypeScript gave a batch's credits empty references

**Found by** a model tester of earlier leads.

**Symptom.** A client with the payer's key, or on a public gateway, read every credit of a batch without its reference.

**Cause.** The client used only `creditReferences`, which a node sends only instead of a batch's bytes.

**Fix.** It decodes the references from the bytes. Sending `creditReferences` always would not have helped on nodes of 0.4.0, and no id covers that field.

**Cost.** None.

**Tests.** `typescript/tests/access.test.ts`.
