# Host names as Debian writes them gave a cluster that no client could reach

**How it showed.** With `127.0.1.1 north` in the host's `/etc/hosts`, the cluster formed and served its own host. From elsewhere every command was exit 3.

**Cause.** Two rules. The ports for nodes opened on all IPv4 addresses if they were given a name. The API resolved its name, and bound the first result.
Our test of host names had that very line, and asked only from the host itself.

**Choice.** One function, `listen_at`, and it resolves nothing: what a name means here says nothing of where others arrive.
An IP address that the host has confines the port to it, so a local cluster stays on loopback or in its namespaces. So does `localhost`, whose node ports used to be open to all.
A name or a NAT's address opens all addresses of both IP versions, or of IPv4 where the kernel has no IPv6. A port that is taken is an error.
Nodes and clients dial IPv4 first, since many hosts have an IPv6 address that leads nowhere.

| considered | why not |
|---|---|
| bind every address of the name | with Debian's line or a NAT, none is the right one |
| bind all addresses only if the name is loopback | one more special case, and it misses the NAT |
| a setting for the address to listen on | the default would still be wrong |

**Checked** with twelve nodes, and a client that has its own `/etc/hosts`. The host knew its name as `127.0.1.1`, as IPv6 before IPv4, as `::1` and `127.0.1.1` with the client on IPv6, and as IPv6 alone. All served.
A NAT's address has only a unit test. An inventory of IPv6 *addresses* passed `init`, and the cluster never formed. The manual never offered that, and `init` now refuses it.

**Cost.** On a host with several networks, a name now opens the API on all of them. List the address to prevent that.
