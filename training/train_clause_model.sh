#!/bin/sh
# Trains the shipped model again and compares the result with the packaged file.
# docs/model.md describes the data (CUAD v1, The Atticus Project, CC BY 4.0).
set -eu

usage="usage: $0 DATA_DIRECTORY OUTPUT_FILE"
data_directory=${1:?$usage}
output_path=${2:?$usage}
repository=$(dirname "$0")/..

"$repository/.venv/bin/venire" model train "$data_directory/train.jsonl" \
    --validation "$data_directory/validation.jsonl" --epochs 8 --seed 0 --output "$output_path"
cmp "$output_path" "$repository/src/venire/model/clauses.model"
echo "identical to the shipped model"
