#!/bin/bash
# Runs one worker under Slurm, and retires it before its time is up:
#
#     FARSOLVE_CONFIG=admin.toml sbatch --nodelist=HOST --time=24:00:00 worker.sbatch plan/nodes/worker17.toml
#
# `scancel --batch --signal=USR1 JOB` retires it sooner. The seconds below must suffice to move its disk's contents.
#SBATCH --signal=B:USR1@1800
#SBATCH --job-name=farsolve --nodes=1 --exclusive --mem=0
set -u
config=$1 name=$(basename "$1" .toml) leaving= keeper=
trap 'leaving=yes' USR1 TERM

# These pass: the cluster is out of reach (3), others must finish draining first (4), or SIGTERM met the command.
may_pass() { [[ $1 =~ ^(3|4|143)$ ]]; }

insist() {
  until farsolve "$@"; do
    may_pass $? || return 1
    [ -z "$keeper" ] || kill -0 $keeper 2>/dev/null || return 1
    sleep 1
  done
}

# A worker that hangs or runs out of memory ends itself, and expects to be started again.
# One that a preemption has stopped is still needed for its drain.
keep_running() {
  trap 'kill $(jobs -p); wait; exit' USR2
  trap 'preempted=yes' TERM
  while preempted=; do
    farsolve node --config "$config" &
    wait $!
    case $?$preempted in
      *yes) kill $! 2>/dev/null; wait ;;
      0 | 2) exit 1 ;;
      *) sleep 2 ;;
    esac
  done
}

stop_worker() {
  kill -USR2 $keeper 2>/dev/null
  until wait; do :; done
  keeper=
}

# Only an admin can retire the worker. But the cluster may need it in order to answer, so nothing is awaited yet.
farsolve user list --timeout 5 >/dev/null || may_pass $? || exit
keep_running &
keeper=$!
insist user list >/dev/null || { stop_worker; exit 1; }
insist drain "$name" --undo 2>/dev/null  # an earlier allocation may have ended in its drain
[ -n "$leaving" ] || wait $keeper
[ -n "$leaving" ] || exit 1

insist drain "$name" --wait || wait $keeper || exit
stop_worker
insist remove "$name"
