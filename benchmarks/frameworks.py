"""Index a directory of contracts with LlamaIndex and with LangChain, and search both indices.

Usage: python benchmarks/frameworks.py CLIENT_CONFIG MODEL_NAME DIRECTORY QUERY EXPECTED_TEXT

It needs llama-index-core, llama-index-embeddings-openai, langchain-openai and
langchain-text-splitters, which the lock file omits. The model must have windows. The exit status is
1 unless one of the four best chunks of each library has EXPECTED_TEXT.
"""

import argparse
import json
import sys
import time
from pathlib import Path

RESULT_COUNT = 4


def search_with_llama_index(url, api_key, arguments):
    from llama_index.core import SimpleDirectoryReader, VectorStoreIndex
    from llama_index.embeddings.openai import OpenAIEmbedding

    embedding = OpenAIEmbedding(model_name=arguments.model, api_base=url, api_key=api_key)
    documents = SimpleDirectoryReader(arguments.directory).load_data()
    index = VectorStoreIndex.from_documents(documents, embed_model=embedding)
    nodes = index.as_retriever(similarity_top_k=RESULT_COUNT).retrieve(arguments.query)
    return len(index.docstore.docs), [node.text for node in nodes]


def search_with_langchain(url, api_key, arguments):
    from langchain_core.vectorstores import InMemoryVectorStore
    from langchain_openai import OpenAIEmbeddings
    from langchain_text_splitters import RecursiveCharacterTextSplitter

    embedding = OpenAIEmbeddings(
        model=arguments.model, base_url=url, api_key=api_key, check_embedding_ctx_length=False
    )
    texts = [path.read_text() for path in sorted(arguments.directory.iterdir())]
    chunks = RecursiveCharacterTextSplitter().create_documents(texts)
    store = InMemoryVectorStore.from_documents(chunks, embedding)
    documents = store.similarity_search(arguments.query, RESULT_COUNT)
    return len(chunks), [document.page_content for document in documents]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path", type=Path)
    parser.add_argument("model")
    parser.add_argument("directory", type=Path)
    parser.add_argument("query")
    parser.add_argument("expected_text")
    arguments = parser.parse_args()
    config, results = json.loads(arguments.config_path.read_bytes()), []
    for search in (search_with_llama_index, search_with_langchain):
        start_s = time.monotonic()
        chunk_count, texts = search(f"{config['gateway_urls'][0]}/v1", config["api_key"], arguments)
        results.append(is_found := any(arguments.expected_text in text for text in texts))
        print(f"{search.__name__}: {chunk_count=}, {is_found=}, {time.monotonic() - start_s:.0f} s")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
