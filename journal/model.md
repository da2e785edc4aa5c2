# Training the clause model

## Problem

The network is fixed at 48 integer layers, and must reach 90% on the validation set from 4,386
training clauses. Every choice was made by five-fold cross-validation on the training set, split by
contract. That is the harder test: TF-IDF with logistic regression scores 86.5% on it and 90.7% on
validation. Seeds alone move a result by about 0.25 points.

Two models were scored on validation for this work: 90.44% for the second weights and 90.97% for the
third, which were selected before it was computed. The review threshold ([review.md](review.md)) was
also measured on that set, with no effect on training.

## Features

With a linear SVM on 65,536 hashed binary features, weighted by IDF:

| Features | Per clause | Accuracy |
| --- | --- | --- |
| Words | 37 | 86.6 |
| + 5-byte stems | 73 | 87.1 |
| + stem bigrams | 123 | 88.0 |
| **+ punctuation (chosen, so that no visible byte is ignored)** | 139 | 87.9 |
| chosen, with 2^20 buckets | 139 | 87.9 |
| chosen + skip bigrams | 196 | 87.2 |
| chosen + character 4-grams | 291 | 87.9 |

No-break spaces at first joined a whole clause into one unknown word, with an arbitrary label. They
and curly quotation marks are now replaced by ASCII. The training set contains neither.

## Trainer

Every layer accumulator is below 2^24, so a float32 forward pass equals the integer model exactly and
there is no quantization gap. The backward pass is a few dozen lines of NumPy, checked against finite
differences, which spares users a deep learning framework.

Embeddings and head alone train in seconds, so the loss and optimizer were tuned without the layers:

| Change | Accuracy |
| --- | --- |
| Cross-entropy, row-wise Adagrad, feature dropout 0.3 | 86.5 |
| dropout 0 / 0.5 / 0.7 | 86.4 / 85.7 / 84.1 |
| weight decay 0.003 | 85.3 |
| label smoothing 0.1 | 87.1 |
| squared hinge loss | 87.0 |
| Squared hinge, higher rate, damping 10, dropout 0.2, orthogonal head | 87.9 |
| + labels weighted by inverse frequency | 88.0 |
| + each feature's rate weighted by its label divergence | 88.6 |
| + both | 88.7 |

## With the 48 layers

On two of the folds, where embeddings and head alone score 88.1:

| Variant | Accuracy |
| --- | --- |
| Normalization epsilon 1, head deviation 32, layer rate 0.003 / 0.03 | 86.7 / 85.7 |
| epsilon 1, smaller initial layer weights | diverged to NaN |
| epsilon 1024, rate 0.003 | 87.0 |
| epsilon 1024, head deviation 12 | 85.3 |
| epsilon 1024, orthogonal head of deviation 96, rate 0 / 0.002 / 0.01 | 87.5 / 87.7 / 88.0 |

The wrong guess was that larger activations would drown the rounding noise. They did worse, without
the layers too, most likely because a clause's evidence sits in one or two tokens, which saturate.

On all five folds:

| Variant | Accuracy |
| --- | --- |
| Layer rate 0.01 (second weights) | 87.7 |
| layer rate 0.04 | 86.9 |
| Rate 0.01 with random initial biases | 87.3 |
| **+ label and feature weights (third weights)** | 88.3 |
| the same with rate 0.004 | 88.4 |

With the second weights, a text with no known word had a zero state that no layer changed. Random
initial biases fix that at a cost of 0.4 points: each layer now changes on average 22% to 40% of an
activation's bytes, and at least 8% for an empty text. Training moved every token-mixing weight and
about a quarter of the perceptron weights to another integer.

The depth buys no accuracy on this little data (88.3 against 88.7 without layers). It is there as the
workload that the network verifies.

## Text in no category

The fourth weights also train on the 50,744 unannotated clauses of the training contracts, whose
logits must all be at most 0 ([review.md](review.md#raising-the-precision)). Choices were made on 95
other contracts. Accuracy is on their 1,066 spans with one label, where the third weights score 89.6;
precision is on their clauses at a recall of 60%. About 70 variants ran on a linear model of the
embeddings and head, and differences under a point are noise.

| Variant | Accuracy | Precision |
| --- | --- | --- |
| No negatives | 89.0 | 65 |
| All negatives, weight 0.1 / 0.25 / 1 | 88.6 / 87.2 / 85.7 | 77 / 78 / 78 |
| Weight 0.25, initial logits of minus half the target | 87.5 | 82 |
| + a pairwise hinge loss | 89.6 | 72 |
| + a shared offset of all logits instead | 88.7 | 81 |
| + half the embedding rate instead | 88.6 | 82 |
| **the same with only the 7,088 hardest negatives of each epoch** | 89.1 | 81 |

The engine ranks the negatives before each epoch, which then has a quarter of the texts.

| With the 48 layers: negative weight, layer rate, embedding rate | Accuracy | Precision |
| --- | --- | --- |
| 0.25, 0.01, 3 | 86.8 | 77 |
| 0.125, 0.01, 3 | 87.4 | 77 |
| **0.25, 0.001, 3 (shipped)** | 88.6 | 81 |
| 0.1, 0.002, 2 | 89.1 | 80 |
| 0.125, 0.001, 2.5, smaller initial layer weights | 89.2 | 79 |

The first two fell short of the linear model. Saturation was the wrong guess: no activation of the
embedding saturated. With three times as many steps the layers had learned to amplify their input,
which acts like a higher embedding rate. The third and fourth were scored on validation, 91.07% and
91.81%; the third ships for its precision. Only one seed was trained for each.

## More categories, and distillation

The goal was 60% recall at 85% precision on whole contracts. It was missed. These figures are for the
75 evaluation contracts and one seed; the code is in `experiments/distillation`.

| Model | Categories scored | Average precision | Recall at 85% precision | Precision at 60% recall |
| --- | --- | --- | --- | --- |
| **Shipped** | 21 | 69.6 | 48.9 | 77.0 |
| Trained on all 37 categories | 21 / 37 | 69.4 / 66.2 | 47.5 / 45.4 | 76.7 / 72.5 |
| Teacher: a perceptron on MiniLM-L6 embeddings | 21 / 37 | 58.1 / 55.3 | 34.7 / 33.5 | 57.4 / 52.0 |
| The two, with their scores added | 21 / 37 | 70.9 / 67.8 | 46.1 / 44.7 | 77.2 / 74.4 |
| Trained on the mean of the labels and the teacher | 21 / 37 | 69.9 / 66.6 | 47.8 / 45.8 | 77.2 / 72.7 |
| Second attempt, on another CPU: trained on all 37 categories | 21 / 37 | 69.5 / 66.2 | 48.4 / 46.0 | 77.3 / 72.2 |
| Teacher: MiniLM-L6, fine-tuned | 21 / 37 | 69.9 / 66.4 | 51.4 / 49.9 | 77.2 / 73.8 |
| The two, with their scores added | 21 / 37 | 72.9 / 69.6 | 57.5 / 55.6 | 83.4 / 81.0 |
| Trained on the mean of the labels and this teacher | 21 / 37 | 69.3 / 65.9 | 48.3 / 45.8 | 77.1 / 72.9 |

Distillation gained nothing beyond noise. The wrong guess after the first attempt was that its teacher
was too weak. The fine-tuned one (2,524 steps of 32 clauses, at most 128 tokens) has 12 points more
average precision, and its student none. The sum is just as good with that student (57.5), so the student
learned nothing of what the teacher adds. The likely cause is that the teacher scored only its own
training clauses, where it mostly repeats the labels. Scoring unlabeled contracts was not tried, and the
sum itself misses the goal.

The 16 further categories cost the first 21 little. At a confidence of 0.8, 17 of 19 reported renewal
terms and 6 of 6 uncapped liabilities are right, but eight categories are never reported. "Nothing in
this Agreement shall limit either party's liability" changes from `cap_on_liability` at 0.52 to
`uncapped_liability` at 0.83. "Liability is capped at $5,000." stays `insurance` at under 0.3, which is
no category. The shipped file stays, because existing networks list its ID.
