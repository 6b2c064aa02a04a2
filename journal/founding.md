# Founding takes a command

## The problem

Three seeds that started without their volumes founded an empty cluster after three seconds, and said that they were ready. Clients then found no firms,
and a payment that was sent again under its key would have run again. Empty folders look the same at a first start and after a failed mount, so
no rule among the nodes can tell the two apart. [An earlier fix](bugs/second-cluster.md) narrowed the case, and kept it because a new cluster was to start unaided.

## Options

| Option | Why not, or why |
|---|---|
| A flag for the first start, as etcd's `--initial-cluster-state` | It stays in the unit file or the manifest, and is still there when the volumes are not |
| Format each folder first, as TigerBeetle does | It needs a step on every machine, and in Kubernetes that step ends up in an init container, which runs every time |
| `crank init` on the peer port | The command would need the join secret and another address than every other command |
| **`crank init` on the HTTP port, as CockroachDB has it** | One command, once, with the usual `--url` and `--token`. Probes get an answer meanwhile |

## Details

- An `init` that is refused leaves nothing pending. If it were remembered, a command that had failed could found a cluster an hour later.
- The three seconds in which a running cluster can call on its seeds stay. They make an `init` that is given by mistake harmless while any member reaches a seed.
- In a secure cluster only seeds with the authority's key have a certificate before they join, so only they open the port.
- With `--auto-init` the port stays closed until the node has joined, as before.

## Addresses

A seed that was written as `localhost:7501` and advertised `127.0.0.1:7501` waited for ever, since the first seed compares text. Resolving names and
comparing addresses would miss NAT and proxies. So a join request now says which address was dialled, and a node that is reached under another seed's name than
its own stops and says so. It first waits five seconds, because a cluster that exists welcomes it under any name. To let such seeds found a cluster would have been
possible, but members look seeds up in the map by their text.

## Exit status

A node exits with 2 when starting it again cannot help. A new number, such as 78, would say more, but 2 already meant "mend the command", and units that are installed already do not restart on it.
