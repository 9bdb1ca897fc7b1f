# Only a command creates a history

## Problem

Replicas created a history whenever every configured disk was empty. An unmounted disk, a replaced machine and a changed configuration all
look like that, so the replicas served an empty or a second history, and numbered its versions from 1 again.

Four fixes had each added evidence that a start is not the first: `predecessors.json` and `replaced.json` among the credentials, the count of
`[[moves]]`, and a check of archives that were copied without a membership. Three known issues remained, because in each of them every input equals that of a
first start: the same address and credentials on an empty disk, or three of seven initial replicas with a configuration of three.

## Decision

A replica on an empty disk waits. A store is created in three cases, and `recovery/creation.py` has the whole rule:

| Command | Needs, besides an answer of every replica, one set of replicas, and no etcd data |
|---|---|
| `bootstrap` | No replica has an archive or a confirmed membership. The request names the current process of each. No replica outside the set has polled one of them for 10 s |
| `restore` | A majority of the disks is restored, and no store has had their head |
| `--force-recovery` | The forced replica's archive has a commit. No replica outside the set has polled |

The four inferences are deleted. A single replica has a history once its SQLite store has any key, which every release wrote at its first start, so no deployment needs a step.

| Option | Verdict |
|---|---|
| A file that `init` or a `format` command writes on each disk, as in Kafka | It needs a step on every machine, and Kubernetes would run it in an init container, at every start. It cannot check the other disks |
| A flag of `coordinator` | It stays in service definitions, as etcd's `--initial-cluster-state=new` does |
| A one-time token among the credentials | They are copied to new machines, and mounted read-only |
| One request to each replica | An interruption leaves some with the request. Chosen instead: one request to any replica, which the first one reads from its report and checks again |
| Binding the request to the members' incarnations | They change whenever etcd fails to start, so the command would have to inspect again. A paused command could then create a history after a loss. It inspects once, and names processes |
| Status 0 if a history exists | A script could not tell a new deployment from a wrong URL. `--allow-existing` asks for it |
| A Helm `post-install` hook | `helm install --wait` runs hooks only once the pods are ready. The chart has a plain Job for `.Release.IsInstall`. A rollback creates that again, so it expires an hour after the installation |

`cluster up` and `train` write a marker with a state directory's credentials, and delete it once the history exists. So an interrupted first run is continued, and a used directory
without data is refused.

## What the model found

`tests/storage/consensus/creation_model.py` runs the product's rule under every order of restarts, changed configurations, emptied disks, copies of the archive, inspections with a silent replica,
and delayed or repeated requests.

| Scenario, with up to 3 faults | States | Violations |
|---|---|---|
| Three new replicas, and two commands | 97,751 | 0 |
| Five replicas, and a configuration of three | 190,410 | 0 |
| Three replicas, two of which are replaced | 17,229 | 0 |
| The same after a restore | 39,552 | 0 |
| Five restored replicas, and a configuration of three | 154,306 | 0 |

Each planted defect gives a counterexample with at most two faults:

| Without | Counterexample |
|---|---|
| The command, as before | Empty replicas commit by themselves |
| A new process id at each restart | All disks are emptied, and the delayed request creates a second history |
| A process's memory of its membership and head | The disks are emptied under running processes, and the request that they still hold is used again |
| An answer of every replica | The inspection passes beside the one silent disk with data |
| A majority of restored disks | The third restored replica never joined, and starts from the backup after the other two are emptied |
| The set that a restored disk stores at its first start | Two of five never joined, and are a majority of a later configuration of three |
| A check that the restored files still exist | Two disks are emptied under running processes, of which one had not yet confirmed a head and still reported a restore |

I had not foreseen the last one: the first version of the rule had it. The model's own first counterexample was wrong, because it let a stopped member vote.
`tests/nodes/coordinator/test_bootstrap.py` has the three known issues, and concurrent, interrupted and delayed commands, on real processes.

## What remains

A restore into one disk of three used to suffice, although the manual said each. One test relied on that, and now restores into all.

An operator can still ask for a second history: by a restore or a forced recovery while the former replicas keep running, or by `bootstrap` on empty replicas whose former peers
are down or no longer know their addresses. Nothing can tell that from a rebuild.

## Scripts that need the command

Those that run `init` and then start `detnewton coordinator` themselves: the reproductions of bugs and finds that build their own deployment, the operation cases with
private namespaces or a mock object store, and the load rigs of the leader and of whole deployments. Scripts that use `cluster up`, `train` or the fixtures of `testing` need no change.
Those that use the consensus tests' `ReplicaSet` call `start_new_cluster` for the first start.
