# Rotating the CA and the token signing key

A leaked metadata replica or cluster directory used to require a new cluster, and so a copy of all data. The obstacle was
that the signing key's public half was also the cluster's ID, in every data directory, in etcd and in every backup.

| Option | Result |
|---|---|
| Trust the old and the new keys during an overlap, with no downtime | Not built. It needs key IDs in tokens, CA bundles, and three rolling restarts. After a leak, the overlap is exactly what must not exist, and keys do not expire, so a leak is the main use. |
| Create a new cluster, and restore a backup into it | Not built. Each data directory would have to be relabelled, the backup's check of the cluster would have to go, and version numbers would jump. |
| **Keep the first public key as the ID, and replace everything else while the cluster is stopped** | Chosen: one optional field in `node.toml` and `credentials.json`. No data directory changes. |

Old tokens fail their signature, but the catalog would still have listed them as active. Comparing their time of issue with the
time of the rotation would hide a valid token whenever two clocks differ, so the list is kept under a prefix for each key instead.

`scripts/check_boot` rotates under systemd with TLS, and an old `client.toml` is refused. In a cluster on loopback, a storage
node that kept its old keys was declared dead, and a run succeeded.
