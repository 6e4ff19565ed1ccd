# A half-closed connection got no reply

**How it showed.** A test that sends two requests and closes its half of the connection got no reply at all, in two runs of four on a loaded machine, and never on a quiet one.

**Cause.** A TLS session had one state for all problems, and the end of its input was one of them. If a worker was late, it read the request with the handshake's last bytes. Its next read then met the end, and the reply's write failed for that reason.

**Fix.** The end of the input concerns only reads. The new test sends the handshake's end, the request and the close in one segment, and failed before the fix.
