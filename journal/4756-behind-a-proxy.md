# Behind a proxy: a dead line, a cut body and a wrong password

**Found by** independent tests of an office's line.

| how it showed | cause | fix | test |
|---|---|---|---|
| An outage of 130 s ended an upload, where a direct one waits ten minutes | The proxy's own acknowledgements counted as signs of the line | Only bytes that come through a tunnel count. A reply of 5xx counts as silence | `Proxy.ItsOwnAcknowledgementsAreNoSignOfTheLine` |
| After five tries that got nowhere, a body began at its first byte for good | The count of fruitless tries outlived the worker that had earned it | It goes with that worker | `test_a_body_goes_on_from_its_cut_though_its_first_tries_got_nowhere` |
| One command sent a wrong password 288 times | 407 was an outage like any other, and 16 workers were asked at once | Until the proxy has taken the password, one tunnel a second tries it. After a refusal none does for five minutes, or for 15 s if it has worked before. We first had five minutes for both, and an independent test showed that a directory's outage of 2 s then ended an upload | `test_a_refused_password_is_not_sent_again`, `Proxy.OneTunnelAtATime…` |
| A reply of 1xx to CONNECT was a refusal | Only one head was read | Such heads are passed over | the first of those two |

**Cost.** With a password, the first tunnels of a client wait for the first reply. If every worker is down behind a proxy that says 503, a client that has reached the cluster before waits as for a dead line.
