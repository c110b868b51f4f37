#pragma once

#include "simulation/combinations/world.h"

namespace ridgeway::simulation {

// Deletes or purges all but one file of each shared object, as `garbage enable` and `admin
// recover-shard` ask the operator to do.
void RemoveSharingFiles(World& world, Actor& actor);

std::vector<std::string> ListSealedPaths(World& world);
void UnsealTree(World& world, Actor& actor, const std::string& path);
void UnsealAllTrees(World& world, Actor& actor);

}  // namespace ridgeway::simulation
