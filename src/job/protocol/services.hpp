#pragma once

#include "control/jobs/job_table.hpp"
#include "core/config.hpp"
#include "core/directory.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/rpc.hpp"
#include "store/store.hpp"

namespace farsolve {
class MemoryLedger;
}  // namespace farsolve

namespace farsolve::matrix {
class Models;
class PatchReader;
class Surveys;
}  // namespace farsolve::matrix

namespace farsolve::job {

class MatrixTurns;
class UtilisationMeter;
class RefinementMemory;

// The parts of a worker that solving uses.
struct Services {
  Runtime& runtime;
  Rpc& rpc;
  Disk& disk;
  const Directory& directory;
  store::Store& store;
  control::JobTable& jobs;
  const Settings& settings;
  UtilisationMeter& utilisations;
  RefinementMemory& refinement_memory;
  MemoryLedger& memory;
  matrix::Surveys& surveys;
  matrix::Models& models;
  matrix::PatchReader& patch_reader;
  MatrixTurns& matrix_turns;
};

}  // namespace farsolve::job
