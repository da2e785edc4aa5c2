#!/bin/sh
# Trains the shipped model again and compares the result with the packaged file.
# docs/model.md describes the data (CUAD v1, The Atticus Project, CC BY 4.0).
set -eu

usage="usage: $0 CUADv1.json DATA_DIRECTORY OUTPUT_DIRECTORY"
cuad_path=${1:?$usage}
data_directory=${2:?$usage}
output_directory=${3:?$usage}
repository=$(dirname "$0")/..
python=$repository/.venv/bin/python
model_path=$output_directory/clauses.model

"$python" "$repository/training/prepare_cuad.py" "$cuad_path" "$data_directory" "$output_directory"
"$python" -m venire model train "$output_directory/examples.jsonl" \
    --validation "$data_directory/validation.jsonl" --epochs 8 --seed 0 --output "$model_path"
"$python" "$repository/training/evaluate_contracts.py" "$output_directory/evaluation.jsonl" \
    --model "$model_path"
cmp "$model_path" "$repository/src/venire/model/clauses.model"
echo "identical to the shipped model"
