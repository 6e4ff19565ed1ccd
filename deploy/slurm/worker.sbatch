#!/bin/bash
# Runs one worker under Slurm, and retires it before its time is up:
#
#     FARSOLVE_CONFIG=admin.toml sbatch --nodelist=HOST --time=24:00:00 worker.sbatch plan/nodes/worker17.toml
#
# `scancel --batch --signal=USR1 JOB` retires it sooner. The seconds below must suffice to move its disk's contents.
#SBATCH --signal=B:USR1@1800
#SBATCH --job-name=farsolve --nodes=1 --exclusive --mem=0
set -u
config=$1 name=$(basename "$1" .toml) leaving=
trap 'leaving=warned' USR1
trap 'leaving=preempted' TERM

# Exit codes 3 and 4 pass: the cluster is out of reach, or others must finish draining first.
insist() {
  until farsolve "$@"; do
    case $? in 3 | 4) sleep 1 ;; *) return 1 ;; esac
  done
}

# A worker that hangs or runs out of memory ends itself, and expects to be started again.
keep_running() {
  trap 'kill $(jobs -p); wait; exit' TERM
  while true; do
    farsolve node --config "$config" &
    wait $!
    case $? in 0 | 2) exit 1 ;; *) sleep 2 ;; esac
  done
}

insist user list >/dev/null || exit  # only an admin can retire it
insist drain "$name" --undo &>/dev/null  # an earlier allocation may have ended in its drain
keep_running &
keeper=$!
[ -n "$leaving" ] || wait $keeper
[ -n "$leaving" ] || exit 1
if [ "$leaving" = preempted ]; then  # that signal may have stopped the worker too
  kill $keeper 2>/dev/null
  wait $keeper
  keep_running &
  keeper=$!
fi

insist drain "$name" --wait || wait $keeper || exit
kill $keeper
wait $keeper
insist remove "$name"
