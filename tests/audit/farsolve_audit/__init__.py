"""Records what clients send and get while nodes fail, and checks the record against the promises.

Recording (history, data, recorder, load, final) needs only the standard library. See tests/audit/README.md.
"""
