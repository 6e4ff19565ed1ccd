#include "control/jobs/lineage.hpp"

#include <gtest/gtest.h>

#include "core/api/buckets.hpp"

namespace farsolve::control {
namespace {

pb::Job with_own_matrix(const std::string& id, std::uint64_t upload) {
  pb::Job job;
  job.set_id(id), job.set_state(pb::SOLVED), job.set_input_digest("digest");
  job.mutable_matrix()->set_bucket(bucket_name("matrix", id, upload));
  return job;
}

pb::Job load_case(const std::string& id, pb::Job base) {
  base.set_matrix_of(base.id()), base.set_id(id), base.clear_patch();
  return base;
}

pb::Job patched(const std::string& id, const pb::Job& base, std::uint64_t number,
                const std::vector<std::string>& lenders) {
  pb::Job job = load_case(id, base);
  job.mutable_patch()->set_rows(1);
  pb::PatchedMatrix& chain = *job.mutable_matrix()->mutable_patched();
  pb::Ancestor& parent = *chain.add_ancestors();
  parent.set_depth(chain.patches_size()), parent.set_identity(chain.identity());
  pb::MatrixPatch& patch = *chain.add_patches();
  patch.set_number(number), patch.set_depth(parent.depth() + 1);
  chain.set_identity(chain.identity() + std::to_string(number));
  chain.mutable_lenders()->Assign(lenders.begin(), lenders.end());
  return job;
}

pb::Job deleted(pb::Job job) {
  job.set_state(pb::DELETED);
  if (job.matrix().has_patched()) job.mutable_matrix()->mutable_patched()->clear_identity();
  return job;
}

const pb::Job dam = with_own_matrix("ann/dam", 1), revised = with_own_matrix("ann/dam", 2);
const pb::Job crack = patched("ann/crack", dam, 7, {"ann/crack"});
const pb::Job other_crack = patched("ann/crack", dam, 8, {"ann/crack"});

TEST(Lineage, ALenderIsKnownByItsMatrixAndNotByItsId) {
  for (const pb::Job& job : {load_case("ann/case", dam), crack}) {
    EXPECT_TRUE(has_matrix_lent_to(dam, job) && has_matrix_lent_to(deleted(dam), job));
    EXPECT_FALSE(has_matrix_lent_to(revised, job) || has_matrix_lent_to(deleted(revised), job));
    EXPECT_FALSE(has_matrix_lent_to(other_crack, job) || has_matrix_lent_to(deleted(other_crack), job));
  }
  for (const pb::Job& job : {load_case("ann/case", crack), patched("ann/wider", crack, 9, {"ann/wider"})}) {
    EXPECT_TRUE(has_matrix_lent_to(crack, job) && has_matrix_lent_to(deleted(crack), job));
    EXPECT_FALSE(has_matrix_lent_to(other_crack, job) || has_matrix_lent_to(deleted(other_crack), job));
    EXPECT_FALSE(has_matrix_lent_to(dam, job) || has_matrix_lent_to(deleted(dam), job));
  }
}

TEST(Lineage, AModelLendsOnlyTheMatrixOfItsParameter) {
  pb::Job one = dam, other = dam;
  one.mutable_matrix()->mutable_computed()->set_parameter(1);
  other.mutable_matrix()->mutable_computed()->set_parameter(2);
  const pb::Job job = load_case("bob/case", one);
  EXPECT_TRUE(has_matrix_lent_to(one, job) && has_its_owners_part_of(one, job));
  EXPECT_FALSE(has_matrix_lent_to(other, job) || has_its_owners_part_of(other, job));
}

TEST(Lineage, AShareCoversOnlyTheNumbersThatItsJobHas) {
  EXPECT_TRUE(has_its_owners_part_of(dam, load_case("bob/case", dam)));
  EXPECT_TRUE(has_its_owners_part_of(load_case("ann/case", dam), load_case("bob/case", dam)));
  EXPECT_TRUE(has_its_owners_part_of(dam, patched("bob/hole", dam, 9, {"ann/dam", "bob/hole"})));
  EXPECT_FALSE(has_its_owners_part_of(revised, load_case("bob/case", dam)));
  for (const pb::Job& job :
       {load_case("bob/case", crack), patched("bob/hole", crack, 9, {"ann/crack", "bob/hole"})}) {
    EXPECT_TRUE(has_its_owners_part_of(crack, job));
    EXPECT_TRUE(has_its_owners_part_of(load_case("ann/case", crack), job));
    EXPECT_FALSE(has_its_owners_part_of(other_crack, job));
    EXPECT_FALSE(has_its_owners_part_of(load_case("ann/crack", dam), job));
  }
}

}  // namespace
}  // namespace farsolve::control
