# The Rust queue ignored `sslrootcert` with `sslmode=require`

**Found by** a model tester of outside services. psql and Python refused a server that the file had not certified, and Rust connected.

**Cause.** sqlx verifies nothing in that mode. In the others it adds the file to the public authorities, so `verify-ca` accepts anyone's certificate.

**Fix.** Both become `verify-full`, because sqlx cannot be limited to the file.

**Cost.** A certificate for another name needs that name as the host, and `hostaddr`.

**Test.** `a_root_certificate_is_never_ignored`.
